"""What follows an action's end: its outcome, a ladder's next step, pages, and the return of budgets."""
