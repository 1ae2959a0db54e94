# The printed command to resume began a new job

**Found by** the outside check of starts and launchers.

**How it showed.** A job crashed on its default store, the temporary folder was cleared, and the printed command began at step 0 with no message.

**Cause.** The launcher knew that the command was a printed one, but never looked into its folder.

**Fix.** It refuses unless the folder holds what made it print the command. The error says how to start those ranks on empty stores.

**Test.** `the_printed_command_begins_no_job_once_its_folder_has_been_cleared`. Two older tests imitated a printed command on an empty folder, and now set that folder up otherwise.
