"""Voters whose disks could not spare the room for the next files of their logs all exit, if those disks fill just as a file ends.

Promise (docs/operating.md, "When disks fill"): the catalog lives when disks fill. docs/promises.md admits the exception.

Cause: that of `voters_all_outgrow_a_log_file_at_once`, whose script this runs on disks that are nearly full from the start.
"""
import os, pathlib, runpy

os.environ["FREE_MIB"] = "300"
runpy.run_path(pathlib.Path(__file__).resolve().parents[2] / "timed/voters_all_outgrow_a_log_file_at_once.py")
