# Other users of the machine can read the data folder

State: mended
Class: security
Found by: the readers of version 0.2

**How it showed.** It was 0755, and the verifiers 0644.

**Cause.** The default mask.

**Fix.** A node sets its mask to 077, and closes an existing folder to others. Besides: a password of only characters
that do not count is refused, and the salts of users that do not exist come from the credentials, so that all nodes give
the same.

**Test.** `the_data_folder_is_its_owners_alone_and_a_password_has_characters_that_count` in `whatif/tests/it/access.rs`.
The salts have no test.

**Cost.** A backup must run as the folder's owner.
