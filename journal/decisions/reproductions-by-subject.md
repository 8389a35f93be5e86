# Reproductions by subject

2027-01-10 · testing · current

## The problem
703 checks lay in 230 files of one folder, most of them named after the tester who wrote them. 43 files of checks were imported by others. Two lists said what CI leaves out,
and patterns such as `*flood*` and `*soak*` in one of them took any new check out of CI that happened to match.

## The design
`checks/` has a folder for each of 14 subjects. Whatever one file took from another is in `support/`. A check carries its own [marks](../../testing/repro/marks.py), and the lists are gone.
Eleven applications that were named after a tester have new names.

A script did the move, since checks were being added all the time. It took each imported name with all that this needs.

| what was compared, before and after | result |
| --- | --- |
| the names of all checks | the same 703 |
| CI's steps, with their commands and crowds | the same 403, and the same programs are built |
| a digest of all the code that each check reaches, apart from marks, docstrings and the new names | the same for 652. The other 51 reach one of five lines that were edited by hand |

Five checks were run at the move. The rest first ran in CI.

## Options
| option | verdict |
| --- | --- |
| One module in `support/` for each file that was imported | Tried. It gave 43 modules, half of them under 20 lines. They are now 18, and the ends of two others, by what they serve. |
| Rename the checks too | No. Their names are the ids by which the journal and the promises cite them. `git grep 'def NAME'` finds one. |
| `pytest` with markers | No. The runner gives each check a process and addresses of its own, and CI schedules each as a step. |
| Merge the applications that look alike | Not done, as the guess that they are near copies was wrong. Of their lines over 25 characters, `ops_world` shares 40% with `restore_world`, and `backup_world` under 25% with either. Only `deploy_ledger` is a copy (92%, of `deploy_rolling`), and it must stay as 0.1.0 builds it. |
| Lint the 61 exempt files | Not done. After formatting, 159 long lines and 54 closures over a loop's variable would be left to edit by hand. |
