# A restored template lost its options in silence

**Who found it.** An independent test of upgrades.

**How it showed.** A wide template with `index_prefixes` came back without its required `_routing` and its `index_options`.

**The cause.** That of [B2](v11-b2-a-wide-template-spoiled-every-backup.md). The first reading that fitted was the one for templates from before version 9, which drops those options.

**The fix.** All of the earlier rules are tried before any option is dropped.

**The test.** `restored_wide_template_silently_loses_its_options.py`.

**What it cost.** Nothing more.
