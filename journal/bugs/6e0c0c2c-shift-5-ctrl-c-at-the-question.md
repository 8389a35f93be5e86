# shift-5: Ctrl-C at a restore's question leaves the restore begun

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** An operator pressed Ctrl-C at "Go on?". The right backup was then refused, with the advice to finish the wrong one. After Ctrl-C at the question about stamps, `--resume` took a first restore for one in place, and held its timer's payment back.

**Cause.** The note, and for the second question the claim too, are written before the question. Only an answer takes them back.

**Fix.** A restore that has a question takes back its note and its claim, asks, and starts again with the answer. So it also sees what has changed while it waited. A resumed restore no longer counts its own claim as an earlier restore.

**Tests.** `shift_ctrl_c_at_the_question`.

**Cost.** After such a question the file is vetted, and the world searched, a second time. `--yes` spares that.
