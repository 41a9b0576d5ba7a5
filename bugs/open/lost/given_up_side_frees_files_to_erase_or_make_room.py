"""`cluster recover --give-up` can leave a table unreadable, if the side that is given up has purged it.

Promise: docs/recovery.md: the command "gives up no more than it says". It admits this exception.
Cause: that side cannot tell a cut from a death, and must erase.
This runs the script of `giving_a_side_up_loses_files_that_it_had_replaced`, which is its control. Needs nft.
"""
import pathlib
import runpy

script = pathlib.Path(__file__).resolve().parents[2] / "timed/giving_a_side_up_loses_files_that_it_had_replaced.py"
runpy.run_path(script, {"AFTERWARDS": ["PURGE TABLE t"]})
