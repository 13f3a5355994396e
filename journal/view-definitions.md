# View definitions after ALTER TABLE

## Problem

A view stores its text and the names that its relations had. `pg_get_viewdef` returned that text, which after a rename failed or
read another table, and after `ADD COLUMN` could select more columns than the view.

## Options

| Option | Outcome |
| --- | --- |
| Print the syntax tree, as PostgreSQL does | The parser lowers many constructs, so each would need a printer and its inverse |
| Rewrite the stored text at each `ALTER TABLE` | A fault would change the view's rows, and views of tables renamed earlier would stay wrong |
| Always alias the new names to the old ones | Right, but the text still shows the old names |
| Edit the text when it is read, and check it by planning it | Chosen |

The binder records what each name resolved to. The text is edited to use the current names, and is returned if its plan equals the
view's. Otherwise, as when a renamed column is in `USING`, aliases restore the old names; subqueries are the last resort.
