# After a clean stop that one of five nodes does not survive, `whatif cluster recover` says to drop intact tables

State: mended
Class: wrong
Found by: a tester (a model) of the operator's tools

**How it showed.** Four nodes ran, with two copies of every file at least. The command named all tables as having files that no node has.

**Cause.** It asked only the nodes that the map had as up, and after a clean stop that is none until the new controller has seen their heartbeats.

**Fix.** A name is called lost only if every member that answers, up or not, denies having one of its files. The members that did not answer are named with it. While a node may have the file, the command asks again, for a minute, and then says to keep the name.

**Test.** `reading::a_file_is_not_called_lost_while_its_nodes_have_yet_to_join`.

**Cost.** The command waits for nodes that are joining.
