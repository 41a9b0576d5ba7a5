# Where the time goes

## The question for machines

The main job has run on 999 machines of one core, and never at the brief's own size with two cores a node, nor with circuits. Local nodes have no relays, no links and equal cores. So only 200 machines can tell:

1. For a scenario that all holders take part in, how much of the wait is the median holder's work, how much the tail of the slowest, and how much the way there and back?
2. Under the operator's hour, are the machines computing, sending or waiting?
