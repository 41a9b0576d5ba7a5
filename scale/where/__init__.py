"""Shows where a cluster's time goes. See docs/scale.md."""
