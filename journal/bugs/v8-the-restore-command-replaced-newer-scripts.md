# The restore command replaced newer scripts

**How it showed.** An independent test of the operator's tools got a deleted index back by the guide's `epochal restore --repository vault --snapshot monday`. A script and a template went back to their old definitions, without a word:
`testing/reproducers/backups/restore_command_replaces_newer_scripts.py`.

**The cause.** The command asked for the global state unless it had an `--index`, and the API then replaces namesakes.

**The fix.** It is refused at its start if a namesake differs, as the restore of a directory is. To leave them out by default would have brought a lost cluster back without them.

**The test** is `the_command_replaces_no_newer_script_or_template_by_that_of_a_snapshot`.

**The cost.** A header, which older gateways ignore. Whoever wants them replaced must delete them first, or use the API.

## Attacked

A test of this fix found that an unchanged template was refused if `bb576157` had saved it without its filters: `restore_command_refuses_an_unchanged_template.py`. Both kinds of restore now compare templates by one function.
