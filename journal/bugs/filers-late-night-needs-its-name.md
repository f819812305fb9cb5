# A filer must name a late night if another could be meant

This is no bug. The history checker's filers once filed for a late night without its name, and now give it when they are asked to. A model that compared the promises with their earlier wording asked whether that had weakened one.

No system can do without the name. Take two filers with the same folder, which run the same command with the same file at the same moment, while Monday is late and Tuesday is open. One means Monday, and the other Tuesday. Nothing in a book says which night
it is for, so the command does the same for both. If it files, one book goes to the wrong night, and that is a wrong answer for every bank. So it must ask. Where only the late night could be meant, it still needs no name, which
`a_member_that_holds_a_late_night_does_not_hide_it` checks.
