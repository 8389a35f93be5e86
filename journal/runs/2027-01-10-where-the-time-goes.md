# Where the time goes

2027-01-10 · runs · current

## The question

One machine of 32 cores can't carry the evening, and has neither real disks nor a network. Before anything is made faster: when twelve machines play the whole evening,
do they mostly compute, wait for disks and each other, or wait for a few stragglers? And what is the lane doing that keeps players waiting after a machine is lost, of which no profile exists?
