# Q11: a keystroke over long texts was refused

**Who found it.** An independent test of searches and analysis.

**How it showed.** Over 16 reports of 6 MB, "oak ca" got a 400 for want of memory, where 0.9 took a millisecond.

**The cause.** A trial read up to 500 documents of any size, and its want of memory was the search's.

**The fix.** A trial stops fetching at 4 KB for each document, or 1 MB if that is more. Like every shortcut that lacks memory, it then declines (`if_it_fits`), and the next 15 keystrokes in that text make none. The field's mean length, which was proposed, would not have told: those reports have two words each.

**The test.** `keystroke_over_long_texts_is_refused.py`, and the story `limit-prefixes` of `amplify`.

**What it cost.** One very long text among short ones sends 15 keystrokes by way of the lists.
