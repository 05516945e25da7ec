# The plan of a run with a billion points

It has not been run. **All times are calculated,** from the measurements in the second column.

## Question

Does one collection of a billion points on separate machines reach a recall@10 of 0.95 for each filter, at which rate, and can a shard move under load with no failed request?
One machine cannot show the two-level training on a streamed sample, the calibration of its budget, or the distribution of a codebook of that size.

## Size

40 machines with 8 vCPUs, 32 GiB of memory and a 32 GiB root file system, and 8 clients. One replica, 80 shards and 64 dimensions give each node 25 million points.

| Per point | Bytes on the disk | Bytes of memory |
| --- | --- | --- |
| Vector | 256 | |
| Payload, ids and four fields | 175 | 127 |
| Postings | 105 | 105 |
| A node | 13 GB, and 20 GB during a move | 6 GB |

96 dimensions take 26 GB during a move, which leaves too little for the log, the reserve and the system. A code takes 24 bytes instead of 64, so an unfiltered part will cost less than in the retailer's collection.

## Time until green

| Phase | Basis | Minutes |
| --- | --- | --- |
| Upload | 40 µs of CPU time per point take 3.5 minutes on five free vCPUs. 25 GB per node, received from clients and peers at 60 MB/s, take 7. The slowest machines have had half the speed | 7 to 14 |
| Trainings during the upload | At 2,000, 256,000 and 33 million points. The last takes 2 minutes, and encodes about 200 million points again | 1 to 2 more |
| The sample of 500,000 lists | 16 million reads, 32 at a time | 2 to 3 |
| The training | 1,500 CPU seconds for twice the lists and six times the dimensions; a trainer has used 3 vCPUs | 2 to 3 |
| Encoding all points | 35 µs each | 3 to 6 |
| The calibration of the budget | Measured with 10 million points | 2 to 4 |
| In all | | 17 to 32 |

With 15 minutes of measurements, that is 205 to 300 core-hours.

## Before it

1. Rehearse on one machine with 8 nodes and 120 million points, which passes the threshold of two-level training. It needs 70 GB of disk. Replace each basis above with its measurement.
2. Check that the load generator finds its exact neighbors without holding the points. 500 queries take about 70 CPU minutes, or 1.5 minutes on the clients, and can run during the training.
3. Stop the run if the upload is below 1 million points per second after 2 minutes.

## Measurements

Recall of each filter at a low rate; then rising rates in windows of 30 s, after a warm-up; then the move of one shard of 7 GB at half of the highest rate; then a restart of one node.
