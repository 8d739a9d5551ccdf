# P8 and P9: A script that was not needed failed its search

An independent test of search plans saw one search fail on a cold gateway and succeed on a warm one. Another failed for a function that `score_mode: first` did not choose.

## The cause

After a failure, each script is tried among the documents that reach it. Those included the ones that another option of a filter had let through, for which some plans skip the script, and the ones that an earlier function had taken.

## The fix

Both are left out. A first attempt asked of each option whether it matches without a failure, but its query doubled with each level of nesting.

The tests are `a_script_that_is_one_of_a_filters_options_fails_only_where_it_would_decide` and `the_first_function_that_applies_guards_the_scripts_of_later_ones`.

## The cost

There is none unless a script has failed.
