# The evening again

2027-01-09 · runs · current

## The questions

[The last evening](2027-01-08-the-evening.md) had a p99 of over 5 s after each loss of power. One machine can't carry that load, so twelve machines of eight cores and six for the load must tell:

1. Do heirs on eight machines, and lanes that have first claim on their cores, remove those windows?
2. How few cores carry the evening?
3. Do the p99, the memory and the disks level off in half an hour?
4. Does a cluster of 800 nodes on those machines form, and fail over as fast as a small one?
