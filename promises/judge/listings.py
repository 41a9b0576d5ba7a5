"""`whatif.captures` agrees with what writers were told, and settles what they were not."""

from collections import defaultdict

from .verdict import DURABLE, REPORTED


def check(history, verdict):
    listings = [call for call in history.calls if call.kind == "list" and call.ok]
    # For each name and state, the listings that showed it so.
    shown = defaultdict(list)
    for listing in listings:
        for name, state, _ in listing.rows:
            shown[name, state].append(listing)
    names = {capture.name for capture in history.versions.values()}
    for listing in listings:
        committed = {name for name, state, _ in listing.rows if state == "committed"}
        wrong = [name for name in names & committed if not history.present(name, listing)]
        verdict.hold(REPORTED, not wrong, listing, f"{wrong} should not be listed as committed")
        lost = [name for name in names - committed if not history.may_be_absent(name, listing)]
        verdict.hold(DURABLE, not lost, listing, f"{lost} should be listed as committed")
        if listing.facts.get("final"):
            running = [name for name, state, _ in listing.rows if state == "running"]
            verdict.hold(REPORTED, not running, listing, f"{running} never ended")
    for name in names:
        if capture := history.only_creation(name):
            _check_fate(history, capture, listings, shown, verdict)


def _check_fate(history, capture, listings, shown, verdict):
    name = capture.name
    took_effect = capture.ok or capture in history.snapshots or bool(shown[name, "committed"])
    if shown[name, "failed"]:
        verdict.hold(REPORTED, not took_effect, capture, "it was listed as failed, yet took effect")
    if not capture.in_doubt:
        return
    fate = "committed" if took_effect else "failed" if shown[name, "failed"] else "never listed"
    verdict.figures["captures in doubt"][fate] += 1
    later = [listing for listing in listings if listing.start > capture.end]
    began = capture.notices or shown[name, "running"]
    if began and any(listing.facts.get("final") for listing in later):
        verdict.hold(REPORTED, fate != "never listed", capture, "it began, and left no trace")
    if capture.outcome == "40003" and took_effect:
        # The view tells the outcome, so it may say "running" for a while, but not nothing.
        listed = {*shown[name, "running"], *shown[name, "committed"]}
        kept = all(listing in listed for listing in later)
        verdict.hold(REPORTED, kept, capture, "after 40003 it was not listed, yet took effect")
