"""Signing in to the workbench over HTTPS. The arguments are the node's certificate and its HTTP address."""

import sys

from browser import opened, tile, trusting
from playwright.sync_api import expect

with opened(f"https://{sys.argv[2]}/", [trusting(sys.argv[1])]) as page:
    page.get_by_label("User").fill("ada")
    page.get_by_label("Password").fill("byron")
    page.get_by_role("button", name="Sign in").click()
    expect(page.get_by_role("alert")).to_contain_text("28P01")
    assert page.evaluate("sessionStorage.authorization") is None

    page.get_by_label("Password").fill("lové:lace")
    page.keyboard.press("Enter")
    expect(page.locator("nav")).to_contain_text("ada")
    page.get_by_role("slider", name="rate").fill("-10")
    expect(tile(page, "Difference")).to_have_text("−0.17")
    page.reload()
    expect(tile(page, "Difference")).to_have_text("−0.17")

    page.get_by_role("button", name="Data").click()
    page.get_by_label("File").set_input_files({"name": "own.csv", "mimeType": "text/csv", "buffer": b"a\n1\n"})
    page.get_by_role("button", name="Load").click()
    expect(page.get_by_role("alert")).to_contain_text("42501")

    # Her old password is then refused, and whoever signs in next finds nothing of hers.
    page.get_by_label("SQL", exact=True).fill("ALTER USER ada PASSWORD 'analytical'")
    page.get_by_role("button", name="Run").click()
    page.get_by_label("User").fill("bob")
    page.get_by_label("Password").fill("b")
    is_cut = True
    page.route("**/api/sql", lambda route: route.abort() if is_cut else route.fallback())
    page.keyboard.press("Enter")
    expect(page.get_by_role("alert")).to_contain_text("Failed to fetch")
    assert "analytical" not in page.content()
    is_cut = False
    expect(page.locator("nav")).to_contain_text("bob")
    assert "analytical" not in page.evaluate("JSON.stringify(sessionStorage)") + page.content()
    expect(page.get_by_role("slider", name="rate")).to_have_value("0")

    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Password")).to_be_empty()
