# Leaving values to the rows as a machine fills

> **In short.** The exact values beside postings are a fifth of a group's bytes, and repeat its rows. Merges now leave them out when memory or disk is running out.
