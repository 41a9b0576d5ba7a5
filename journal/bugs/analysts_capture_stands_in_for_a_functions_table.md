# While the table of a function's body is absent, an analyst's capture of that name decides what a view shows

State: mended
Class: security
Found by: a tester of 0.6 (a model), as a lead; shown by the test below

**How it showed.** A view shows the customers of the region that `shown()` reads from the table `shown`. The table is dropped for a reload. Anybody can make a capture in `public`, so a reader of the view
makes one called `shown`, and gets the customers of any region. An administrator's named scenario that reads the table took the capture's rows too.

**Cause.** A body in a string looks its names up at each call, and a scenario goes on with whatever has the name of a table that it only reads. Neither asked who had made that. The search path does ask, but only
where a name is in several schemas.

**Fix.** Where a stored text goes by a name, it takes a capture only if its own owner trusts the capture's, by the search path's rule. A function also records the captures that it read when it was made, and keeps
to those whoever owns them. The same holds for `spring.takings`, whose scenario an analyst could make while a schema `spring` is absent. Anything else gets `42P01`, as the absent table does.

**Test.** `uses.rs` (`an_analyst_takes_no_name_that_a_function_or_its_body_has`).

**Cost.** 0.6 did not record a function's captures. One of its functions whose body is a string, and reads the capture of an analyst who is not its owner, has to be made again.
