# The whole evening on separate machines

2027-01-08 · runs · current

## The question

One machine of 32 cores can't carry 1.5 million events/s at today's cost of about 39 µs each, so it can't show what fails at that load.
Do twelve machines of eight cores carry `evening.toml`? If not, what gives way first: the processors, the packets, the disks of 8 GiB, the balancer, or recovery?
Twelve machines for nodes and four for the load are the smallest cluster that can tell, since the load needs about 60 cores and two machines fail at once.
