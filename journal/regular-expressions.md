# Regular expressions: PostgreSQL's groups without backtracking

## Problem

RE2/J was chosen for its linear time. With `regexp_match` and `regexp_replace`, comparison with PostgreSQL showed wrong results:

| Text and pattern | PostgreSQL | RE2/J |
| --- | --- | --- |
| `abc01234xyz`, `(.*?)(\d+)(.*)` | `abc`, `0`, empty | `abc`, `01234`, `xyz` |
| `abc`, `(a\|ab)(.*)` | `ab`, `c` | `a`, `bc` |
| `É ~* é` in the C locale | false | true |

PostgreSQL first fixes the whole match, as the longest or shortest by the pattern's first quantifier, and then divides it among
the parts from the left. We had guessed that RE2's longest-match mode does the same; it affects only the whole match.

## Options

| Option | Result |
| --- | --- |
| `java.util.regex` | Not built. It has Perl's groups too, and one pattern can occupy a worker without bound. |
| Refuse the patterns that could differ | Not built. That includes every lazy quantifier and most alternatives. |
| Parse the pattern, and divide the match with one RE2/J pattern for each part | Correct on 9,604 generated cases, but each part needs up to eight variants for its context, and it is slow. |
| The same parser over a lazily built DFA | Chosen. One pass gives all ends of a part. It also adds `\m` and `\M`. |

Thread CPU time for each URL of about 75 characters, the range of three runs over 100,000 URLs, on a shared 32-core AMD EPYC
with a load average above 100:

| Pattern | RE2/J alone | DFA |
| --- | --- | --- |
| Test `h1.*c3$` | 760 to 870 ns | 410 to 426 ns |
| Group 1 of `^https?://(?:www\.)?([^/]+)/.*$` | 11.1 to 12.3 µs | 3.2 to 3.4 µs |

A test is linear in the text. Finding a match's start or its groups can be quadratic or worse, so every pass checks for
cancellation. Matching UTF-8 bytes instead of a `String` was not tried.
