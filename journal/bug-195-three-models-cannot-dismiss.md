# 195. With two zones' models down, three noes never decide

Found by a model-run tester of the clients. It shares its cause, fix, test and cost with [191](bug-191-votes-that-never-come.md). The fix brought in [384](bug-384-three-cannot-overturn.md).
