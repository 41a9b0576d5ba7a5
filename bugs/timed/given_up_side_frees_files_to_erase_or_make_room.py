"""`cluster recover --give-up` left a table unreadable, if the side that was given up had purged it.

Promise: docs/recovery.md: the command "gives up no more than it says".
Cause: a purge freed what is kept for a silent voter.
This runs the script of `giving_a_side_up_loses_files_that_it_had_replaced`, which is its control. Needs nft.
"""
import pathlib
import runpy

script = pathlib.Path(__file__).resolve().parents[1] / "timed/giving_a_side_up_loses_files_that_it_had_replaced.py"
runpy.run_path(script, {"AFTERWARDS": ["PURGE TABLE t"]})
