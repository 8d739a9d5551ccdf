# The scripts of a search passed the memory

**Who found it.** An independent test of one client's harm to others, on the released program.

**How it showed.** 1,200 `bucket_script`s took a gateway of 1 GB past 2 GB.

**The cause.** Each interpreter kept the heap of its last run, and no account was charged for it.

**The fix.** A run frees what it has made. What an interpreter holds between runs is charged to the request, and to each step. A run at a gateway that is not brief is charged the most that it may take. Charging that for every run would have made each search with a script a large request.

**The test.** `the_scripts_of_a_search_do_not_keep_what_they_have_built`.

**What it cost.** A run that needs more than a kilobyte in one array allocates it anew. That was not measured.
