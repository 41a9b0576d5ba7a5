"""The operator's hour: people, quotes and programs at once, on data that moves."""
