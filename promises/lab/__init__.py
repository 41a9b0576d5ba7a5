"""A cluster on this machine whose processes, disks, network and clocks can be broken."""
