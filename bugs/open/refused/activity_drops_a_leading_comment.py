'''pg_stat_activity shows a statement without its leading comment, so a client cannot find it by such a tag.

Promise: "PostgreSQL defines every answer" (docs/sql.md). It shows the text as it was sent.

Cause: the text that is shown is the parsed statement's, which begins at its first token.
'''
from lab import Cluster, must, postgres, verdict

QUERY = "/* nightly report */ SELECT query FROM pg_stat_activity WHERE state = 'active'"

with postgres() as oracle, Cluster() as cluster:
    got, right = must(cluster.connect(), QUERY), must(oracle, QUERY)
    print(f"we give {got}\nright   {right}")
    verdict((QUERY,) not in got, "pg_stat_activity drops a statement's leading comment")
