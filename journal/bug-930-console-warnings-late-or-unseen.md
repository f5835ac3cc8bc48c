# Bug 930: the console's warnings came late, out of sight, or in the wrong words

Found by a model-run tester in Chromium.

| What happened | Cause | Fix |
|---|---|---|
| A stop's banner was 3,000 px above the view | It scrolled with the page | Warnings are part of a bar that stays |
| A hung gateway showed five green machines for 10 s | Only a failed request marked the page | So does one that takes 2 s, and the machines turn grey |
| A double tap could close the dialog | Only Confirm was held back | Go back is too |
| Signing in with no quorum, or with no token, said nothing of the token | The token was kept before anything had judged it | `GET /v1/whoami` judges it first |
| A read-only user got live buttons | The page did not know its roles | The same route gives them |
| A lost answer was called a failure. It and a dialog outlived a sign-out | One wording for both cases, and state outside the signed-in page | Two wordings. Signing out removes all that state |
| An expired approval read "cancelled", and "Not counted" gave no reason | The page did not look | It reads the action's note, and the vote's prefixes |

**Tests.** `tests/operations/test_console*.py`. The reason for "Not counted" is checked only in runs that happen to have such a vote.

**Cost.** A link that takes over 2 s for a request shows the warning too. The gate does not record why it passed a vote over, so the page infers that.
