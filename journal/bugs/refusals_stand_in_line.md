# With a shard lost, ten scans were refused one after another

State: mended
Class: faults
Found by: stress on one machine

**How it showed.** They got `WI002` after 10, 20 … 100 s.

**Cause.** Those that waited for one read of a segment each tried anew when it failed, with a whole timeout.

**Fix.** They share the failure, and a request that insists carries only the time that is left.

**Test.** None in the repository. On seven nodes the ten now wait 10 to 11 s.

**Cost.** A scan that joins a read late shares its failure early, unless another holder answers.
