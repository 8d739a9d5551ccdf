# `import --from` refused synonyms that the cluster takes

**Who found it.** An independent test of `import --from`.

**How it showed.** "slip on, loafer" after `stop` could not be copied.

**The cause.** The check went by the rules of version 8.

**The fix.** It goes by the newest.

**The test.** `import_refuses_synonyms_that_the_cluster_takes.py`.

**What it cost.** A cluster whose upgrade is not finished may refuse what the check has passed, before anything is copied.
