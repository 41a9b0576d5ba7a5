# The operator's hour

## The questions for machines

Four local nodes give each request's processor time, but have quick cores, a shared page cache and no network. One placement group of 24 one-core machines should answer:

1. With a line for each size of work, are quotes, programs and writes still served when long scans overload the nodes?
2. What takes a node's time then?

Only about 1,000 machines can tell what a commit, a refresh and the loss of a rack cost when every node must take part, and nearly every request is the first that its coordinator sees.
