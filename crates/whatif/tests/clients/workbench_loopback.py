"""A tab on loopback whose password is changed. The argument is the node's HTTP address."""

import sys

import psycopg
from browser import opened
from playwright.sync_api import expect

with opened(f"http://{sys.argv[1]}/") as page, psycopg.connect(autocommit=True) as administrator:

    def sign_in(user: str, password: str) -> None:
        page.get_by_label("User").fill(user)
        page.get_by_label("Password").fill(password)
        page.keyboard.press("Enter")
        expect(page.locator("nav > .quiet")).to_have_text(user)

    expect(page.locator("nav > .quiet")).to_have_text("whatif")
    administrator.execute("CREATE USER ada PASSWORD 'one'")
    page.evaluate("sessionStorage.clear(), sessionStorage.authorization = `Basic ${btoa('ada:one')}`")
    page.reload()
    expect(page.locator("nav > .quiet")).to_have_text("ada")

    # The administrator has no password, so a request without one would be answered.
    administrator.execute("ALTER USER ada PASSWORD 'two'")
    expect(page.get_by_label("Password")).to_be_visible()
    page.reload()
    expect(page.get_by_label("Password")).to_be_visible()
    sign_in("ada", "two")

    page.get_by_role("button", name="Sign out").click()
    expect(page.locator("nav > .quiet")).to_have_text("whatif")
    administrator.execute("ALTER USER whatif PASSWORD 'three'")
    sign_in("whatif", "three")
