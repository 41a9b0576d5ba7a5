# Names that are looked up anew

## The problem

Anybody can make a capture or a scenario under a free name. Some names in a stored text have no binding: `SCENARIO` lines, the schema in `spring.takings`, strings, bodies in strings, and relations that were dropped.
Each had been given a check of its own, or none. So an analyst could decide what an administrator's view gave, while a scenario was dropped to be made again.

## The options

| Option | Verdict |
|---|---|
| Trust only administrators and the text's owner | An administrator's view over an analyst's scenario is plain use, and 0.6 has stored such. |
| Bind all those names to ids | A scenario that is dropped and made again is meant to be followed, and strings follow the reader's search path. |
| Check where names are looked up | Strings are looked up long after their holder has been written out, and a question is resolved again at each depth without it. |
| **Record the makers when a text is stored, and check when it is written out** | Chosen. |

The record has each capture's or scenario's name, id and owner. The same id passes, so `OWNER TO` breaks nothing. The same owner passes, so she can drop it and make it again.
The writer is given the reader's search path, and so checks the very entry that a string will find. To check the bare name in `public` would have let an analyst break any view whose table is in another schema.

The upgrade records the makers of that moment for every older text, and marks all as recorded. To mark only those that have makers would save commits, but the search for stragglers would then record whoever takes a name later.
It cannot tell a name that was taken before the upgrade.
