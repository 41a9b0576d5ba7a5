"""Voters whose disks had 370 MiB free from the start all exit, if those disks fill just as a file of their logs ends.

Promise (docs/operating.md, "When disks fill"): the catalog lives when disks fill.
Cause: no room was held ahead with under 320 MiB free. This runs the script of `voters_all_outgrow_a_log_file_at_once`.
"""
import os
import pathlib
import runpy

os.environ["FREE_MIB"] = "370"
runpy.run_path(pathlib.Path(__file__).with_name("voters_all_outgrow_a_log_file_at_once.py"))
