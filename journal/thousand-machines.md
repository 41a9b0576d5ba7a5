# The rebuilt control plane on 1,000 machines

## The question

One machine holds a few hundred nodes that share 32 cores, with handshakes over loopback. The collapse after two losses never showed there ([collapse.md](collapse.md)), so
one machine cannot tell that it is gone. Nor did it show on 200 machines. Only about 1,000 can answer:

1. Do 999 one-core nodes that start at once serve within 60 s, new and after a power cut?
2. Does the working day go on through the loss of two neighbours, and how long do scenarios and writes wait?
3. What does a one-row insert cost when 999 nodes must confirm it?

Before it, on one overloaded machine, 240 nodes of 818e1967 formed in 18 s and refused nothing through two losses, and the promise check passed with faults aimed at delegates.
One local check was missed: a node's processor time for a query or a capture was 2.2 to 2.4 times that on 24 nodes, where 2 is allowed.
