"""Holds a cluster to its promises from outside, while things break. See docs/promises.md."""
