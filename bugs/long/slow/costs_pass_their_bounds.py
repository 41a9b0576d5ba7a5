"""Some captures cost over ten times their query, and some scenarios are slower than their rerun.

Promise: neither happens (promises/list.md, P53). Of 1,000 random reports, 49 and 39 did: speed/results/costs-1000.txt.
This runs two seeds of each kind. The cause is in the planning of captures, and differs from case to case.
"""
import os, pathlib, sys, types
from lab import LAB, WHATIF, verdict

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[3]))
from speed.costs.run import run_on

DEAR_CAPTURES, SLOW_SCENARIOS = [53005, 51002], [50017, 54088]
options = types.SimpleNamespace(binary=pathlib.Path(WHATIF), rows=1_000_000, verbose=True, shrink=False, findings=pathlib.Path(LAB))
core = max(os.sched_getaffinity(0))
results = [costs for seed in DEAR_CAPTURES + SLOW_SCENARIOS for costs in run_on(core, options, [seed])]
verdict(any(costs.findings for costs in results), "a capture or a scenario costs more than is promised")
