# random() had one value in the arguments of window and set-returning functions

A tester, which is a model, found it at cdba4a43. `count(*) FILTER (WHERE random() < 0.5) OVER ()` counted all rows or none.

These operators compile their arguments without the row identity that a pipeline adds. The executor now moves the calls into a projection below the
operator, which costs one column for each call. Passing identities into each operator would have repeated that logic three times.

`RandomValueTest` shows it.
